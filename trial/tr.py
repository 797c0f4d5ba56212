import sys,collections
T=int(sys.argv[2]); tasks=[];st=[]
for l in open(sys.argv[1]):
    p=l.split()
    if p[0]=='T' and len(p)==9: tasks.append((int(p[1]),int(p[2]),int(p[3]),int(p[4]),int(p[5]),p[6],int(p[7])))
    elif p[0]=='S' and len(p)==5: st.append(tuple(map(int,p[1:])))
ms=sorted(t[0] for t in tasks if t[5]=='morsel'); a,b=ms[len(ms)//5],ms[len(ms)*9//10]
tasks=[t for t in tasks if a<=t[0]<b]; W=(b-a)*T
idle=collections.Counter()
for s,n in zip(st,st[1:]):
    if a<=s[0]<b: idle['paused' if s[3] else 'claims' if s[2] else 'no stage' if s[1]==0 else 'no task']+=(T-s[1])*(n[0]-s[0])
E=len({t[3] for t in tasks})
print(f"{(b-a)/1e6:.1f}s {E} epochs {len(tasks)//E} tasks each; wall {sum(t[1]-t[0] for t in tasks)/W:.0%} cpu {sum(t[2] for t in tasks)/W:.0%} idle",{k:f"{v/W:.0%}" for k,v in idle.items()})
k=collections.Counter()
for t in tasks: k['job' if t[4]<0 else t[5]]+=t[2]
print({n:f"{v/W:.1%}" for n,v in k.items()})
by=collections.defaultdict(list)
for t in tasks:
    if t[4]>=0: by[t[4],t[3]].append(t)
o=collections.defaultdict(lambda:[0,0,0,0])
for (s,e),ts in by.items():
    r=o[s]; r[0]+=sum(t[2] for t in ts); r[1]+=max(t[1] for t in ts)-min(t[0] for t in ts); r[2]+=max(t[1]-t[0] for t in ts); r[3]+=1
print("stage:cpu/span/longest ms "+" ".join(f"{s}:{r[0]/E/1e3:.0f}/{r[1]/E/1e3:.1f}/{r[2]/E/1e3:.1f}" for s,r in sorted(o.items())))
