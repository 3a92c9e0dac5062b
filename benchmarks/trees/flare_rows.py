"""Gives a site of flare.py its rows."""

from pathlib import Path

import numpy as np
import xgboost
from nvflare.app_opt.xgboost.data_loader import XGBDataLoader


class SavedRows(XGBDataLoader):
    def __init__(self, folder: str) -> None:
        self.folder = folder

    def load_data(self) -> tuple[xgboost.DMatrix, xgboost.DMatrix]:
        """FLARE wants validation rows. It gets one, since speed.py scores none."""
        with np.load(Path(self.folder, f"{self.client_id}.npz")) as saved:
            x, y = saved["x"], saved["y"]
        Path(self.folder, f"{self.client_id}.ready").touch()
        return xgboost.DMatrix(x, y, nthread=1), xgboost.DMatrix(x[:1], y[:1], nthread=1)
