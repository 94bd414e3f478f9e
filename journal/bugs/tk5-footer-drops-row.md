# TK5: `ignore_lines=-3` dropped a last row with an invalid time

State: fixed

Found by a model that wrote none of the code. A last row at `24:00` was dropped if the footer was shorter than the count.

- **Cause.** The count covered each line without a valid time.
- **Fix.** It does not cover a line with a temperature and a time cell that is empty or has the digits of a time. The rejection of such a line offers only its own number.
- **Test.** `TestFooterCountDropsNoRowWithAnInvalidTime`, seen to fail without the fix.
- **Cost.** A footer of that form needs its line number. Two rejections in the golden file lose the advice to count from the end. Kernel revision 5.
