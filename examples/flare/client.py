"""An ordinary FLARE training script. It runs unchanged with FedAvgRecipe or SealedSumRecipe."""

import nvflare.client as flare

import task

flare.init()
x, y = task.load_data(int(flare.get_site_name().rpartition("-")[2]))
model = task.make_model()
while flare.is_running():
    model.load_state_dict(flare.receive().params)
    metrics = {"loss": task.loss(model, x, y).item()}
    task.train(model, x, y)
    flare.send(
        flare.FLModel(params=model.state_dict(), metrics=metrics, meta={"NUM_STEPS_CURRENT_ROUND": len(x)})
    )
