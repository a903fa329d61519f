from bench.privacy.recovery import *
from bench.privacy import recovery as R
from hivewise.model import rounding as G
from math import floor, log2, log
def wide(k):
    def f(e):
        with patch.object(G,"_WIDTH",5.9*k): return rounded(e)
    return f
def fixed_dev(e):
    r=rounded(structs.replace(e,squares=e.freedom*.04)); return r
def same(e): return rounded(e)
random=Random(1); roads=[[60*random.lognormvariate(0,.2) for _ in range(4)] for _ in range(KNOWN+GUESSED)]
sec=[t[3] for t in roads]; st=[confidence.generated(.2,3),confidence.generated(.05,3)]
for name,rule in {"shipped":SHIPPED,"twice":Rule(wide(2)),"four":Rule(wide(4)),"no own deviation":Rule(fixed_dev),"multiples":Rule(rounded,3)}.items():
    b,a,s=(rule.publish(x) for x in ([t[:3] for t in roads],roads,[t[1:] for t in roads]))
    print(name,[f"{read(b,x,sec,3):.1%}" for x in (b,a,s)])
    for x in st: print("   ",{k:f"{v:.1%}" for k,v in rule.judge(x).items()},flush=True)
