# A cut names its dead origins
