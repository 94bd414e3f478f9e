# N19-7: many commands on one directory abort each other

State: open

Found by a model that wrote none of the code. On four busy cores, 262 of 400 concurrent `submit` commands exited with 1. No job was lost.

**Cause, by reading.** A lock holder that shows no change for 1 s counts as stopped. The others then bypass the lock, abort each other, and give up after 8 attempts. No fix was tried.

**Test.** `TestStartOutlastsRepeatedAborts` is expected to fail.
