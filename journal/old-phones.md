# Starting a phone that has years of rides

With three years of commutes, a start took about 5 s more than a new phone's. Nearly all of that was finding the ends of every trip again.
The model's log now begins with a checkpoint of them.
