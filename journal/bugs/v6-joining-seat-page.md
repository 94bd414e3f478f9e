# V6: a joining seat's operator address answered 404

State: fixed

Found on real processes by a model that wrote none of the code. It shares its cause, fix and tests with [another entry](o16-joining-phase-is-invisible.md).
