# New seeds of 0.4

The campaign is not complete. Seed 93432242 of 74c6d2d4 showed [a delay](../bugs/a-rescuer-leaves-an-orphan-unswept.md), which is fixed.
