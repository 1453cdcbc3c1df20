# A flood of long statements held up a bystander

One connection sent 3,000 statements that each need a long run, and another's commit waited 2.4 to 5.2 s. Since `75249cb4`, workers found 2,048 of them long before the first had used up the share.
Each then stepped aside in turn and took a log entry, only to be refused. Commits that reach the leader together are answered together, which we infer is why the bystander waited for all of them.

Once the share is used up, the long ones behind a long commit now go back to the workers, marked as held back. Without the mark, the share had often recovered by then, and they were all found long again.

We first blamed the leader's lead of 2,048 commits, which the flood also fills. That did stop other connections' statements, so commits that have stepped aside now get as much room again. It was not this fault.
