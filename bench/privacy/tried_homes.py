import sys
from random import Random
from functools import cache
from bench.privacy.homes import *
from hivewise.model.ends import Ends, driven, away_m
from hivewise.model.context import split, describe_slot, context_of
from collections import Counter
mode=sys.argv[1]
if mode=="before": Ends._beyond=lambda *a:set()
read=defaultdict(list); ans=[]
for seed in range(211,215):
    w=generate("rush-hour",DEVICES,RATE,SECONDS,seed); city=make_city("rush-hour",DEVICES,seed); st=Streets(city); R=Random(seed)
    if mode=="merge":
        ids=np.array(list(w.city.segments)); num=dict(zip(ids.tolist(),city.roads.numbered(ids).tolist()))
        @cache
        def cands(a,b,fw):
            q=st.quickest_s if fw else st.quickest_s.T; t,h=(city.roads.tail,city.roads.head)[::1 if fw else -1]
            j,d=t[num[a]],h[num[b]]; p=st.nearby.query_ball_point(st.xy[j],1000)
            return int((q[p,j]+q[j,d]-q[p,d]<1).sum())
        def hid(self,legs,m):
            yield legs[0]; near=[]
            for l in legs[1:]:
                if away_m(self._city,l,legs[0])>m: break
                near.append(l)
            cs=[cands(l[1],legs[-1][1],legs[0]<legs[-1]) for l in legs[1:len(near)+2]]
            sh=dict(zip(near,np.cumsum(cs)/sum(cs)))
            yield from self._up_to_a_draw(near,sh.get)
        Ends._hidden=hid; Ends._beyond=lambda *a:set()
    rows=[]; known=set(); hist=w.observations[w.observations.is_history]
    for d,ix in zip(w.devices,hist.by_device(len(w.devices))):
        past=hist[ix].records(); e=Ends(R.randbytes(32),w.city)
        if d.kind=="phone": e=e.plus(map(driven,past))
        for c,n in Counter(e.shifted(o).context for o in past if o.segment not in e.hidden).items():
            if n>=3: s,slot=split(c); days,hour,we=describe_slot(slot)[:3]; rows.append((d.name,s,hour,we,days,n+hash(d.name)%100/100)); known.add(c)
    o=pl.DataFrame(rows,schema=["device",*CONTEXT,"confidence"],orient="row")
    ans.append(fmean(context_of(s,t) in known for s,t in zip(w.questions.segment.tolist(),w.question_slots().tolist())))
    best=o.sort("confidence","device").unique(CONTEXT,keep="last")
    for k,v in ("alias",nearest_alias(city,best)),("sweep",best),("all",o): read[k].append(cases(city,st,v))
print(mode,f"answered {fmean(ans):.2%}")
for name,(k,*u) in read.items():
    wt=train(k); off=np.array([c.off_m[(c.clues@wt).argmax()] for s in u for c in s]); print(name,f"{sum(off==0)/len(city.phones)/3:.1%}")
