# Spares stand in for a quiet node
