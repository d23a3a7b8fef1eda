# `Client.Close` leaves its connection open when a call is running

Status: fixed

**Found by** an independent test of money and the ledger's API.

**How it showed.** 100 clients started a watch and closed; 99 connections were open 70 s later.

**Cause.** `Close` closed the idle connections before the canceled calls had ended.

**Fix.** Each socket is closed when the client's lifetime ends, also that of a removed member.

**Cost.** None.

**Test.** `TestCloseClosesTheConnectionOfARunningCall` in client.
