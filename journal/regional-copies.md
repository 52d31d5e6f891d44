# A region is sent the shared objects of the classes that it reads

**Problem.** The median snapshot read from another continent took 134 to 153 ms in `simulated_sale`. A copy was made for a node that read
an object six times in two seconds, and the object of the median far read is read less than once in three seconds in each site.
