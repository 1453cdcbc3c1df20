#!/usr/bin/env python3
"""stages.py FOLDER [long]: where the time of commits went, from the files that Stamps wrote."""
import sys,glob,re,numpy as np
d=sys.argv[1];P={}
for f in glob.glob(d+'/[0-9]*'):
    a=np.fromfile(f,dtype=np.int64).reshape(-1,2);a=a[a[:,0]!=0];s=a[:,0]&255;P[f.split('/')[-1]]=p={}
    for k in np.unique(s):
        b=a[s==k];o=np.argsort(b[:,0],kind='stable');p[k]=(b[o,0]>>8,b[o,1])
def at(p,s,k): return p[s][1][np.minimum(np.searchsorted(p[s][0],k),len(p[s][0])-1)]
def anyone(s,k):
    ks=np.concatenate([p[s][0] for p in P.values() if s in p]);t=np.concatenate([p[s][1] for p in P.values() if s in p]);o=np.argsort(ks)
    return at({s:(ks[o],t[o])},s,k)
most=lambda s:max(P.values(),key=lambda p:len(p.get(s,[[]])[0]))
B,L=most(1),most(5);F=[p for p in P.values() if 6 in p and p is not L];R=[p for p in P.values() if 18 in p]
for s in (1,16,19,30):
    if s in B: B[s]=(B[s][0],B[s][1]+B[31][1][0])
rev,due=B[1];t0=due.min();m=due>t0+10e9;rev,due=rev[m],due[m]
ix=L[20][0][np.searchsorted(L[20][1],rev)]
fe=np.array([at(p,8,ix) for p in F]);w=fe.argmin(0);pick=lambda s:np.array([at(p,s,ix) for p in F])[w,np.arange(len(w))]
T=[due,anyone(2,rev),anyone(3,rev),at(L,4,rev),at(L,5,ix),pick(6),pick(7),np.sort([*fe,at(L,8,ix)],0)[1],at(L,11,ix),at(L,12,ix),anyone(14,rev),anyone(15,rev),at(B,16,rev)]
T=np.array(T);D=np.diff(T,axis=0)/1e6;ack=D.sum(0)
app=(np.array([T[9]]+[at(p,12,ix) for p in F]+[at(p,18,rev) for p in R])-due)/1e6
hot=np.zeros(len(due),bool)
for h in B.get(30,[[],[]])[1]: hot|=(due>h-5e6)&(due<h+3e8)
q=lambda x:'/'.join('%.1f'%v for v in np.percentile(x,[50,90,99,99.9])) if len(x) else '-'
print('ack',q(ack),'calm',q(ack[~hot]),'applied L',q(app[0]),'F',q(app[1:3].ravel()),'R',q(app[-1]),'entries/s %.0f'%((ix.max()-ix.min())/(due.max()-due.min())*1e9))
print('in queue fwd gap send dq flush commit apply back sock out')
def row(n,m): print(n,' '.join('%.2f'%v for v in D[:,m].mean(1)))
lo,hi,top=np.percentile(ack,[40,60,99]);row('mid',(ack>lo)&(ack<hi));row('top(%.0f%%hot)'%(100*hot[ack>top].mean()),ack>top);row('calmtop',~hot&(ack>np.percentile(ack[~hot],99)))
print('flush',q(np.concatenate([(at(p,8,p[7][0])-p[7][1])[p[7][1]>due.min()]/1e6 for p in [L]+F])),end=' ')
gc=np.zeros(len(due),bool);sp=[]
for n in P:
    for f in glob.glob(f'{d}/gc{n}.log'):
        for t,tot in re.findall(r'\[(\d+)ns\].*Safepoint.*Total: (\d+) ns',open(f).read()):
            t,tot=int(t),int(tot)
            if due.min()<t<due.max() and P[n] is not B: sp.append(tot/1e6);gc|=(due<t+2e6)&(due>t-tot-2e6)&(P[n] is L)
print('safepoints',len(sp),q(sp),'near leader\'s %.1f%%'%(100*gc.mean()),q(ack[gc]))
if 'vary' in sys.argv:
    fr,fd=B[19][0]/1e6,B[19][1]
    for name,f in [('gap 1',lambda w:w%2==0),('gap .5',lambda w:w%2==1)]+[('slices %d'%i,lambda w,i=i:w//2%3==i) for i in range(3)]:
        print(name,'ack',q(ack[f(due>>27)]),'fresh',q(fr[f(fd>>27)]))
if 'long' in sys.argv:
    for s in range(10,int((due.max()-t0)/1e9)+1):
        m=(due-t0)//10**9==s
        if m.any(): row('%d %s %s'%(s,'H' if hot[m].any() else ' ',q(ack[m])),m&(ack>=np.percentile(ack[m],97)))
