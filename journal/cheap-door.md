# A cheap door

The figures follow.
