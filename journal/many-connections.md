# 34,000 connections through a kill

- Area: Sessions and clients
- Decision: Clients keep off the coordinator, and the load generator has few carrier threads
- Measured: The longest delay in a kill from 7.3-12.5 s to 0.6-0.7; the load generator from 11.1 cores to 7.3

## Problem

With 34,000 pgjdbc connections at 12,000 writes a second, a kill of the coordinator delayed clients for 7.3 to 12.5 s, mostly for the logins of its 6,800 clients.
