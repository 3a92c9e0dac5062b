"""Two programs that want different results write the same file. See ../what-a-file-cannot-say.md."""

import torch
from safetensors.torch import save

measured = torch.nn.InstanceNorm1d(2, affine=True, track_running_stats=True)
trained = torch.nn.Module()
for name, tensor in measured.state_dict().items():
    trained.register_parameter(name, torch.nn.Parameter(tensor.clone(), tensor.is_floating_point()))
print("the founding files are equal:", save(measured.state_dict()) == save(trained.state_dict()))

measured(torch.arange(8.0).reshape(1, 2, 4))
wanted = measured.state_dict()
errors = [(p - wanted[name]).square().sum() for name, p in trained.named_parameters() if p.requires_grad]
torch.autograd.backward(errors)
torch.optim.SGD(trained.parameters(), lr=0.5).step()
print("the updates are equal:", save(measured.state_dict()) == save(trained.state_dict()))
