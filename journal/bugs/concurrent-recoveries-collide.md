# Concurrent recovery commands could refuse each other in every attempt

Three `cluster recover` commands that start together each exclude some nodes first, and so each is refused by another. All waited exactly 3 s, and collided again, until their five attempts were used.
Nothing changed, but no command succeeded. `TestConcurrentCommandsMakeOneRecovery` failed in 12 of 100 runs with the race detector, whose scheduler varies the order of the requests.

The delay now has up to a second of jitter, and 0 of 100 runs fail. A test that forces the collision through slower links between the coordinators did not work: the same links also skew their starts, so one wins.
