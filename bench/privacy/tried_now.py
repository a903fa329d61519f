import sys
from pathlib import Path
from random import Random
from math import log, exp
from collections import defaultdict, Counter
import numpy as np
from bench.model import now as B
from hivewise.model import now as N
R=Random(1)
def mk(kind,p):
    def f(logs):
        logs=sorted(logs); logs[-1]=min(logs[-1],logs[-2]+.2); n=len(logs); m=sum(logs)/n
        if kind=="grid": return round(m/p)*p
        if kind=="noise": return m+R.uniform(-p,p)*3/n
        if kind=="weights":
            w=[R.gammavariate(p,1) for _ in logs]; return round(sum(a*b for a,b in zip(w,logs))/sum(w)/.1)*.1
        if kind=="both":
            logs[0]=max(logs[0],logs[1]-p); logs[-1]=min(logs[-1],logs[-2]+p); return round(sum(logs)/n/.1)*.1
        if kind=="fit":
            low,most=p; logs[0]=max(logs[0],logs[1]-low); w=min(max(2*(logs[-1]-logs[0]-.1),0),most)*3/n; return round((sum(logs)/n+R.uniform(-w,w))/.1)*.1
        if kind=="drop":
            logs.pop(R.randrange(n)); return round(sum(logs)/(n-1)/.1)*.1
    return f
def reader(f,draw,others):
    tot=bl=0
    for _ in range(30):
        o=others(); by=defaultdict(list); xs=[draw() for _ in range(3000)]
        for x in xs: by[round(f([*o,x])/.04)].append(x)
        def best(v): v=np.sort(v); return (np.searchsorted(v,v+.3)-np.arange(len(v))).max()
        tot+=sum(map(best,by.values())); bl+=best(xs)
    return f"{tot/90000:.0%}/{bl/90000:.0%}"
D=Path(sys.argv[1])
roads=list(B.read(D/"porto-taxis/trips.csv.gz",D/"porto-taxis/porto-2022-11.osm.pbf").values())
us=[B.typical(o,False) for o in roads]
for k,p in [("fit",(a,b)) for a in (9,.55,.4) for b in (.15,.2) for _ in (0,1)]:
    f=mk(k,p)
    def wb(before,batch,at):
        left_at = at - max(at - batch[-1][0], 0.0) // 60 * 60
        new=N.Level(f([log(s) for _,s,_ in batch]),len(batch),left_at)
        if before is None or (abs(new.log_s - before.log_s) > N._LEAP and left_at > before.at - 60): return new
        return N._joined(before,new)
    N._with_batch=wb
    print("==",k,p,reader(f,lambda:log(30)+R.random()*log(4),lambda:[log(60)]*2),*[reader(f,lambda:R.gauss(4,s),lambda:[R.gauss(4,s),R.gauss(4,s)]) for s in (.2,.4)])
    rows=np.array([r for o,u in zip(roads,us) for r in B.forecasts(o,u,[0,300],1)])
    for i in (0,1): B.report(str(i),rows[:,1],rows[:,2+i])
    sys.stdout.flush()
