"""Made-up messages from customers. Each bank sorts them into topics of its own."""

import random

TOPICS = {
    "card": "I lost my card | my card was stolen | the machine kept my card | my card has expired | "
    "I need a new card | the chip is broken | I forgot my PIN | contactless has stopped working",
    "loan": "I want to borrow money | what is the rate on a mortgage | can I repay my loan early | "
    "I need credit for a car | my instalments are too high | can you finance my house | how much do I owe | "
    "I would like to refinance",
    "fraud": "I did not make this payment | somebody used my account | I was tricked by a caller | "
    "this charge is not mine | I think I was scammed | a thief has my password | I see a strange purchase | "
    "a fake shop took my money",
    "savings": "how much interest do I earn | I want to put money aside | which fund should I buy | "
    "open a deposit for me | I am saving for retirement | are bonds a good investment | show my pension | "
    "can I buy shares",
    "transfer": "send money to my sister | my wire has not arrived | how do I pay someone abroad | "
    "what is my IBAN | set up a standing order | move cash to my other account | the recipient got nothing | "
    "how long does a transfer take",
}
OPENINGS = ["Hello,", "Good morning.", "Hi there,", "Dear bank,", "Sorry to bother you, but"]
ENDINGS = ["Thanks.", "Please help.", "Call me back.", "It is urgent.", "Best wishes."]


def topics_of(bank: int) -> list[str]:
    return random.Random(bank).sample(sorted(TOPICS), 3 + bank % 2)


def messages_of(bank: int, count: int, *, held_out: bool = False) -> list[tuple[str, int]]:
    """Returns texts and their labels. Held-out messages have requests that no bank trains on."""
    rng, topics, rows = random.Random(bank), topics_of(bank), []
    for label in (rng.randrange(len(topics)) for _ in range(count)):
        requests = TOPICS[topics[label]].split(" | ")
        request = rng.choice(requests[5:] if held_out else requests[:5])
        rows.append((f"{rng.choice(OPENINGS)} {request}. {rng.choice(ENDINGS)}", label))
    return rows
