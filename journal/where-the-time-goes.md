# Where a step's time goes at full shape

**The question for many machines.** With ten auditors, four stages on 32 cores took 57% longer than 0.6.0, and their CPU time doubled. One machine cannot run 16 stages at a speed at which
its cores do not interfere. So what does a step take at 16 × 30 workers, what do its attempts wait for, and how much do changing links, a slow verifier and a failover cost?
