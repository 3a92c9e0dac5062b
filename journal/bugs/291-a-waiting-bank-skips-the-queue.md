# Bug 291: A waiting bank leaves the queue by way of another group's node

Status: fixed. It cost bytes and time, and no receipt.

## How it showed

10,000 banks overloaded 15 nodes in groups, on separate machines. One node refused 1,967 of 7,593 requests with pieces, after 21 ms on average. The likeliest refusal that is so quick is the one for a missing ticket.

## The cause

This was found by reading. A bank that has waited long at its own group's nodes goes on to others. A node that takes none of its pieces lets it through, and should give no ticket.
But it handed back the ticket with which the bank had been waiting. The bank took any ticket for an admitted one, and began to upload.

## The fix

Such a node now returns a ticket only if it is an admitted one. A bank that has waited, and gets none, goes back to its own group. After eight asks it uploads without one, since a lying node could withhold it for ever.
`TestANodeOfAnotherGroupDoesNotPassAWaitingTicketOffAsAdmitted` holds the node's part.
