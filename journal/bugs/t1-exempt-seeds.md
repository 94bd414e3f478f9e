# T1: the simulator exempted some seeds from the progress check

State: fixed

Found by a model that reviewed the tests' history. A run in which a wiped seat needed the former attackers' blocks was only counted, which hid [K4](k4-stuck-wiped-seat.md).

The exemption is deleted, so `TestSeeds` checks progress in every seed. Without K4's fix, seed 3,513 was the only one of the first 6,000 to fail.
