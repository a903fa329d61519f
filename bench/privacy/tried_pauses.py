from bench.privacy.marks import *
def f(r,lights):
    way,stop,legs=route((0,0),0,80),r.randrange(30,50),[]
    for m in MORNINGS[:10]:
        d=drive(way,m)
        for k in ([k for k in range(5,80,8) if r.random()<.3] if lights else [stop]): d[k]=replace(d[k],paused=True)
        legs+=d
    s=sorted(way.index(i) for i,_ in offers(r,legs))
    if lights: return 0,len(s)/80
    a,b=max(pairwise(s),key=lambda p:p[1]-p[0]); return (a+b)//2==stop,len(s)/80
for l in 0,1:
    r=Random(1); print(np.mean([f(r,l) for _ in range(100)],axis=0))
