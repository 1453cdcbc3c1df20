# A push that waited put off the next empty delta

The audit's `converge` failed on a quiet machine. A console had stopped reading until 3.3 s after the last commit. Its merged push then went out at the last
revision that had touched its group, which was 21 before the newest. Its rows were right. But the 4 s until an empty delta counted from that send, so it would have
learnt of the newest revision after 7.3 s, and the audit waits 6.5. Three runs that passed had come within 0.5, 1.4 and 3.9 s of that. Release 0.7.0 counts in the same way.

The time now counts from when the push was due, and is checked as it goes out. Following every late push with an empty one was the other choice, but
a socket thread that is a second behind would then never run out of work.

We first suspected the audit's costly group, which had failed that check beside other work.
