# Where the time of the main job goes

## Question

Six nodes with 2 TB each cannot run on one machine: three nodes on its one disk reach a goodput of 26,000 to 33,000 of 40,000, and one node alone holds the rate.
Do six 8-core machines with a disk each hold the burst for ten minutes? If not, which machine and which resource limit it? The smallest cluster that answers this
has those six machines, and one for the clients of each site.
