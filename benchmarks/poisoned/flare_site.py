"""FLARE's training script."""

import nvflare.client as flare

from poisoned_app import task

flare.init()
model = task.initial_model()
while flare.is_running():
    model.load_state_dict(flare.receive().params)
    weight = task.train(model, int(flare.get_site_name().rpartition("-")[2]))
    flare.send(flare.FLModel(params=model.state_dict(), meta={"NUM_STEPS_CURRENT_ROUND": weight}))
