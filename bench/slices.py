#!/usr/bin/env python3
"""slices.py FOLDER SECONDS: takes turns at the scheduler slices of the nodes that write stamps there."""
import sys,os,glob,time,ctypes,struct
libc=ctypes.CDLL(None);end=time.time()+float(sys.argv[2])
WAY=('feed','raft-network','JRaft-Log','JRaft-FSM','replica-apply');MORE=('socket','coordinator')
threads=[]
for p in glob.glob(sys.argv[1]+'/[0-9]*'):
    p='/proc/'+os.path.basename(p)
    if 'Abreast\0node' not in open(p+'/cmdline').read(): continue
    for t in os.listdir(p+'/task'):
        try: n=open(f'{p}/task/{t}/comm').read()
        except OSError: continue
        if n.startswith(WAY+MORE): threads.append((int(t),1 if n.startswith(WAY) else 2))
while time.time()<end:
    w=(time.monotonic_ns()>>28)+1;time.sleep(max(0,(w<<28)-time.monotonic_ns())/1e9)
    for t,level in threads:
        assert libc.syscall(314,t,struct.pack('IIQiIQQQ',48,0,0,os.getpriority(0,t),0,(200000*level if w%3>=level else 0),0,0),0)==0
