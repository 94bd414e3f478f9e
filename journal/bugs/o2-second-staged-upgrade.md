# O2: a second staged upgrade made all seats exit

State: fixed

Found by a model that wrote none of the code. With the path `tallyport-new` in two upgrades, seven of seven seats exited at the second.

**Cause.** The guard against an exec loop compared the process's path with the staged one, although a new file had replaced that path.

**Fix.** It compares the files. A seat of 06d8b20 still compares paths, so `seat stage` records `DIR/./NAME` if a process runs a replaced file of that path. The real 06d8b20 binary then switched as it should.

**Test.** `TestUpgradeThatReplacesAllWorkersFailsNoJob` installs the new binary over a running one.

**Cost.** If an owner then puts 06d8b20 back at that path and the amendment is enacted anyway, that seat executes itself repeatedly until the new binary is there.
