# N1-7: a seat on a slow link never caught up after a short restart

State: fixed

Found on real processes by a model that wrote none of the code. It shares its cause, fix and tests with [another entry](range-copies-on-slow-link.md).
